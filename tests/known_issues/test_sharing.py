"""Turns, where users share a cluster."""

import numpy as np
from issue_support import Network, churn, heavy_issue, reach, traced
from testbed import wait_until

import loomsplit as ls
