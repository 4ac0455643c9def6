# The black-box check of rejoining

To be completed with the last runs.
