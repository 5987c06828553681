"""How fast a change reaches connected stores, and what an idle store costs."""
