# Dials, handshakes and accepts wait in the event loop

The event loop gives new streams, sessions and carriers their turns. It replaces the gate, the throttle of handshakes and their workers.
