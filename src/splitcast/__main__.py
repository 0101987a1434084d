"""Entry point of `python -m splitcast`."""

from splitcast.cli.main import main

if __name__ == "__main__":
    main()
