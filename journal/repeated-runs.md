# The tests on real time, run again and again

The counts follow.
