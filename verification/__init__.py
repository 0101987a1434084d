"""Black-box verification of the promises. Nothing here imports splitcast."""
