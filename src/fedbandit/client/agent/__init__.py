"""One learner and one budget for all of a store's terminals, behind a JSON API."""
