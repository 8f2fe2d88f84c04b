"""Changed cores that try to move the objective or the models of the honest workers."""
