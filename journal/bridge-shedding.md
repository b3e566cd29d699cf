# A bridge that is short of CPU slows its streams, and keeps its paths

The event loop has one queue for each class of work, and divides its time among them by weight. A backlog then builds up in the streams, where only users notice it, and not in the carriers, where clients answer it with more work.
