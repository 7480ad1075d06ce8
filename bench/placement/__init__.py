"""Times the default placement against each width."""
