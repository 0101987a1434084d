"""Takes independent sites from invitation to `joint`, and changes the membership under load."""
