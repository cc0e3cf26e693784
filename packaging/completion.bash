# Completes nearwire's commands and options, which it asks the program itself for. Anything else is a file.
_nearwire() {
  local words
  words=$("$1" describe words -- "${COMP_WORDS[@]:1:COMP_CWORD-1}" 2>/dev/null)
  mapfile -t COMPREPLY < <(compgen -W "$words" -- "$2")
}
complete -o default -F _nearwire nearwire
