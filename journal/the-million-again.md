# The million again
