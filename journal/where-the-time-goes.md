# Where the main job's time goes

## The question

The whole target has never been run: 48 machines of 8 cores, a million queues, 500,000 messages a second and 200,000 connections, of which a rack is replaced while two leavers are dead and one newcomer hangs.
One machine cannot say where that time goes, since its nodes share cores and a disk, and it carries a fortieth of the traffic. So we ask machines of the full size, before the work on speed and after it.
