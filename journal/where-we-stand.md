# Where we stand
