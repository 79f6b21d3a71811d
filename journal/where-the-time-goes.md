# Where the main job's time goes
