"""A seeded search for the uploads by which faulty stores raise the regret of the other stores most."""
