"""A package, because `multiprocessing` imports any other main module again in each store process: 100 MiB each."""
