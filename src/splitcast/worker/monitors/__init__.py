"""Each monitor observes one subject and lists its problems. docs/problems.md has the codes."""
