#compdef nearwire
# Completes nearwire's commands and options, which it asks the program itself for. Anything else is a file.
compadd -- ${(f)"$($words[1] describe words -- ${words[2,CURRENT-1]} 2>/dev/null)"} || _files
