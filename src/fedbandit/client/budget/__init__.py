"""The privacy budget: charges, sealed increments and their audit."""
