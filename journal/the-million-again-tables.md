# The lab's tables for the million, again
