"""The chain's fit of the model to noised evidence."""
