# Replay on several threads
