# Detecting a dead or silent leader
