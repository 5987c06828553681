"""The paths of the pages that need a user."""

SIGN_IN = "/dashboard/sign-in"
SIGN_OUT = "/dashboard/sign-out"
CHANGES = "/dashboard/changes"
CHANGES_EXPORT = "/dashboard/export/changes"
