# Cold starts
