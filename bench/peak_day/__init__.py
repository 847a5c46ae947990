"""The peak day: orders at a fixed rate beside other work, and where their time goes."""
