# Checks of the first fixes of 0.5.0
