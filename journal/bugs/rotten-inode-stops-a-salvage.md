# One rotten inode stopped `inspect --salvage` altogether

Status: fixed

## How it showed

An independent check flipped a bit in the inode of the lock file, or of the folder of cold files, on ext4. Nothing was salvaged, although the log had every message.

## Cause

Both errors ended the command.

## Fix

A reader does without the lock file, since it also locks the directory. Without the folder it reads the log, counts the rest as unreadable, and says so.

## Test

`disk`: `TestAReaderLocksADirectoryWhoseLockFileCannotBeOpened`. `salvage`: `TestTheLogIsSalvagedBesideARottenFolderOfColdFiles`.
