# Giving a run its quickest placement

A run used to get one worker for each device. On 8 machines of 8 cores the main job then took 16 s, against 0.35 s on one of
them. The scheduler now compiles a few candidates, and predicts each one's time by playing its plan.
